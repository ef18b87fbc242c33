version: v2
modules:
  - path: api
  - path: tools/googleapis
    lint:
      ignore: [tools/googleapis]
lint:
  use: [STANDARD]
breaking:
  use: [FILE]
