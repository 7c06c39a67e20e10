# Errors printed passwords and join tokens

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** An outage printed the password of a valid gateway URL, and a misplaced token was quoted whole.

**Cause.** Errors quote their input.

**Fix.** Package `client` names gateways without passwords, and the CLI redacts passwords and tokens in every error that it exits with.

**Cost.** None.

**Tests.** `TestErrorsOmitSecrets`, `TestErrorsOmitTheGatewayPassword`.
