version: "2"
linters:
  default: standard
  enable: [bodyclose, depguard, errorlint, gocritic, misspell, nolintlint, revive, unconvert, unparam, usestdlibvars]
  settings:
    depguard:
      rules:
        scheduler:
          files: ["**/internal/scheduler/**", "!$test"]
          deny:
            - {pkg: github.com/fathom-archive/chunksched/internal/worker, desc: a role imports no other role and no command}
            - {pkg: github.com/fathom-archive/chunksched/internal/gateway, desc: a role imports no other role and no command}
            - {pkg: github.com/fathom-archive/chunksched/router, desc: a role imports no other role and no command}
            - {pkg: github.com/fathom-archive/chunksched/internal/routing, desc: a role imports no other role and no command}
            - {pkg: github.com/fathom-archive/chunksched/internal/cli, desc: a role imports no other role and no command}
        worker:
          files: ["**/internal/worker/**", "!$test"]
          deny:
            - {pkg: github.com/fathom-archive/chunksched/internal/scheduler, desc: a role imports no other role and no command}
            - {pkg: github.com/fathom-archive/chunksched/internal/gateway, desc: a role imports no other role and no command}
            - {pkg: github.com/fathom-archive/chunksched/router, desc: a role imports no other role and no command}
            - {pkg: github.com/fathom-archive/chunksched/internal/routing, desc: a role imports no other role and no command}
            - {pkg: github.com/fathom-archive/chunksched/internal/cli, desc: a role imports no other role and no command}
        gateway:
          files: ["**/internal/gateway/**", "!$test"]
          deny:
            - {pkg: github.com/fathom-archive/chunksched/internal/scheduler, desc: a role imports no other role and no command}
            - {pkg: github.com/fathom-archive/chunksched/internal/worker, desc: a role imports no other role and no command}
            - {pkg: github.com/fathom-archive/chunksched/internal/cli, desc: a role imports no other role and no command}
        router:
          files: ["**/router/**", "**/internal/routing/**", "!$test"]
          deny:
            - {pkg: github.com/fathom-archive/chunksched/internal/gateway, desc: the HTTP API imports the router}
            - {pkg: github.com/fathom-archive/chunksched/internal/scheduler, desc: the router is part of the gateway role}
            - {pkg: github.com/fathom-archive/chunksched/internal/worker, desc: the router is part of the gateway role}
            - {pkg: github.com/fathom-archive/chunksched/internal/cli, desc: the router is part of the gateway role}
        shared:
          files: ["**/internal/origin/**", "**/internal/chunk/**", "**/internal/protocol/**", "**/internal/transport/**", "**/internal/base/**", "**/client/**", "!$test"]
          deny:
            - {pkg: github.com/fathom-archive/chunksched/internal/scheduler, desc: shared code imports no role and no command}
            - {pkg: github.com/fathom-archive/chunksched/internal/worker, desc: shared code imports no role and no command}
            - {pkg: github.com/fathom-archive/chunksched/internal/gateway, desc: shared code imports no role and no command}
            - {pkg: github.com/fathom-archive/chunksched/router, desc: shared code imports no role and no command}
            - {pkg: github.com/fathom-archive/chunksched/internal/routing, desc: shared code imports no role and no command}
            - {pkg: github.com/fathom-archive/chunksched/internal/cli, desc: shared code imports no role and no command}
        base:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - {pkg: github.com/fathom-archive/chunksched/proto, desc: base has no knowledge of the product}
            - {pkg: github.com/fathom-archive/chunksched/client, desc: base has no knowledge of the product}
            - {pkg: github.com/fathom-archive/chunksched/internal/origin, desc: base has no knowledge of the product}
            - {pkg: github.com/fathom-archive/chunksched/internal/chunk, desc: base has no knowledge of the product}
            - {pkg: github.com/fathom-archive/chunksched/internal/protocol, desc: base has no knowledge of the product}
            - {pkg: github.com/fathom-archive/chunksched/internal/transport, desc: base has no knowledge of the product}
        migration:
          files: ["$all", "!**/internal/scheduler/migrate/**"]
          deny:
            - {pkg: github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen, desc: only the migration imports the frozen state machine}
        frozen:
          files: ["**/internal/scheduler/migrate/frozen/**"]
          list-mode: lax
          allow: [github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen]
          deny:
            - {pkg: github.com/fathom-archive/chunksched, desc: the frozen state machine depends on no code that can change}
        lab:
          files: ["$all", "!**/internal/lab/**", "!**/internal/cli/*.go", "!**/e2e/**", "!$test"]
          deny:
            - {pkg: github.com/fathom-archive/chunksched/internal/lab, desc: only cli imports lab}
  exclusions:
    generated: lax
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
run:
  allow-parallel-runners: true
