package client

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"

	"github.com/fathom-archive/chunksched/internal/transport/clientfile"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// LoadConfig reads a client.yaml, as written by the commands init, token create
// and dev. A client with this configuration renews its certificate when that is due.
func LoadConfig(path string) (Config, error) {
	config, err := loadConfig(path)
	if err != nil {
		return Config{}, fmt.Errorf("client configuration %s: %w", path, err)
	}
	return config, nil
}

func loadConfig(path string) (Config, error) {
	file, err := clientfile.Read(path)
	if err != nil {
		return Config{}, err
	}
	config := Config{Gateways: file.Gateways, CopyID: file.CopyID, path: path}
	if file.GatewayCA != "" {
		certificates, err := os.ReadFile(file.GatewayCA)
		if err != nil {
			return Config{}, err
		}
		config.GatewayTLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if !config.GatewayTLS.RootCAs.AppendCertsFromPEM(certificates) {
			return Config{}, fmt.Errorf("gateway_ca %s has no PEM certificate", file.GatewayCA)
		}
	}
	if file.Credentials == "" {
		return config, nil
	}
	if config.credentials, err = pki.Load(file.Credentials); err != nil {
		return Config{}, err
	}
	if err := config.credentials.SetSchedulers(file.Schedulers, file.CopyID); err != nil {
		return Config{}, err
	}
	config.Schedulers = config.credentials.Schedulers()
	config.SchedulerTLS = config.credentials.ClientTLS(pki.RoleScheduler, "")
	return config, nil
}
