package pki

import (
	"crypto/ecdsa"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
)

// statementPrefix separates statements from everything else that the CA key signs.
const statementPrefix = "chunksched statement\x00"

func hashStatement(statement []byte) []byte {
	digest := sha256.Sum256(append([]byte(statementPrefix), statement...))
	return digest[:]
}

// SignStatement returns a signature that any node of the cluster can verify, whoever relays it.
func (a *Authority) SignStatement(statement []byte) ([]byte, error) {
	return ecdsa.SignASN1(rand.Reader, a.key, hashStatement(statement))
}

// DeriveKey returns a secret that depends only on the CA's key and on purpose.
func (a *Authority) DeriveKey(purpose string) ([]byte, error) {
	secret, err := a.key.Bytes()
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, secret, nil, purpose, sha256.Size)
}

// VerifyStatement reports whether signature is a result of SignStatement for statement, by the cluster CA.
func (c *Credentials) VerifyStatement(statement, signature []byte) bool {
	key, ok := c.ca.PublicKey.(*ecdsa.PublicKey)
	return ok && ecdsa.VerifyASN1(key, hashStatement(statement), signature)
}
