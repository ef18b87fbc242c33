version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - nolintlint
    - unconvert
  settings:
    depguard:
      rules:
        pure:
          list-mode: lax
          files:
            - "**/internal/core/**"
            - "**/internal/control/{catalog,placement,controller}/**"
            - "**/internal/{ids,record}/**"
            - "!$test"
          allow:
            - github.com/saltmarsh/weir/api/weir/catalog
            - github.com/saltmarsh/weir/api/weir/cluster
            - github.com/saltmarsh/weir/internal/control/catalog$
            - github.com/saltmarsh/weir/internal/control/placement
            - github.com/saltmarsh/weir/internal/core
            - github.com/saltmarsh/weir/internal/ids
            - github.com/saltmarsh/weir/internal/record
            - github.com/saltmarsh/weir/internal/sys/prefetch
          deny:
            - {pkg: github.com/saltmarsh/weir/, desc: pure packages import only each other}
            - {pkg: os, desc: pure packages do no I/O}
            - {pkg: net, desc: pure packages do no I/O}
            - {pkg: syscall, desc: pure packages do no I/O}
            - {pkg: io/fs, desc: pure packages do no I/O}
            - {pkg: log, desc: pure packages do no I/O}
            - {pkg: golang.org/x/sys, desc: pure packages do no I/O}
            - {pkg: google.golang.org/grpc, desc: pure packages do no I/O}
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^(os|syscall|unix)\.(Open|Creat|ReadFile|ReadDir|WriteFile|Stat|Lstat|Mkdir|Remove|Unlink|Rename|Link|Symlink|Truncate|Ch(mod|own|times)|Flock|DirFS|CopyFS)
          msg: use the node's vfs.FS, so that injected faults reach the file
        - pattern: ^filepath\.(Walk|Glob|EvalSymlinks)
          msg: use the node's vfs.FS, so that injected faults reach the file
        - pattern: ^(net|tls)\.(Dial|Lookup|Listen($|TCP|Config))
          msg: use the node's socket.Network, so that the code runs on a simulated network
  exclusions:
    generated: strict
    presets:
      - std-error-handling
    rules:
      # Only the code of a running node is restricted.
      - linters: [forbidigo]
        path-except: ^internal/(app/daemon|control|core|node|peer|server|storage)/
      # Certificates are the operator's files, and not part of a node's state.
      - linters: [forbidigo]
        path: _test\.go$|^internal/storage/vfs/os|^internal/server/security/(authority|files)\.go$

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
