# Clients behind a proxy

## Problem

Every limit was by peer address. Behind a load balancer, one client that held 16 of 20 slots got all others refused.

## Decisions

- **No proxy is trusted by default,** not even loopback. A proxy that passes a client's own `X-Forwarded-For` through would let that client take every slot under many names.
- **The last entry that is no trusted proxy counts.** The earlier ones come from the client.
- **Any text can name a client,** so a proxy that checks API keys can pass a customer's ID. It is hashed into the address type that all limits already use, so the read path is unchanged without a trusted proxy.
- **The access log is off by default.** A record has about 200 bytes, which is 20 MB/s at 100,000 queries a second. It goes through the process's log, which drops records and reports that instead of blocking. So it suits metering, and not billing that must be exact.

The limit on connections stays by peer address, because it applies before any header.
