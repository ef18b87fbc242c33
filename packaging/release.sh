#!/usr/bin/env bash
# Usage: packaging/release.sh [OUTPUT_DIRECTORY [ARCHITECTURE...]]
#
# Builds, for Linux on each architecture, a release archive and a Debian package, and writes SHA256SUMS.
# The defaults are dist, and amd64 and arm64. Needs Go, git, GNU tar and dpkg-deb. The version is the one
# that Go derives from the repository's tags, and timestamps are those of the commit. The package's
# maintainer is DEBFULLNAME and DEBEMAIL, by default the commit's committer.
set -euo pipefail
umask 022
repository_directory=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath --canonicalize-missing "${1:-$repository_directory/dist}")
architectures=("${@:2}")
((${#architectures[@]})) || architectures=(amd64 arm64)

cd "$repository_directory"
mkdir -p "$output_directory"
staging_directory=$(mktemp --directory)
trap 'rm -rf "$staging_directory"' EXIT
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
maintainer="${DEBFULLNAME:-$(git log -1 --format=%cn)} <${DEBEMAIL:-$(git log -1 --format=%ce)}>"
export SOURCE_DATE_EPOCH CGO_ENABLED=0

# build_binary OUTPUT_PATH
build_binary() {
  go build -trimpath -buildvcs=true -ldflags=-s -o "$1" ./cmd/weir
}

# copy_documents DIRECTORY keeps the paths that the documents' links use.
copy_documents() {
  mkdir -p "$1"
  git ls-files -z README.md CHANGELOG.md LICENSE docs examples journal bench/README.md 'api/weir/*.proto' 'api/weir/v1/*.json' \
    tools/googleapis packaging/weir.service packaging/weir.yaml packaging/prometheus/alerts.yml packaging/grafana/dashboard.json |
    xargs --null cp --parents --target-directory="$1"
}

# build_archive ARCHITECTURE BINARY_PATH
build_archive() {
  local name="weir_${version}_linux_$1"
  copy_documents "$staging_directory/$name"
  cp -r "$2" "$staging_directory/completion" "$staging_directory/$name/"
  tar --create --gzip --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH" \
    --file="$output_directory/$name.tar.gz" --directory="$staging_directory" "$name"
  artifact_names+=("$name.tar.gz")
}

# build_debian_package ARCHITECTURE BINARY_PATH
build_debian_package() {
  local root="$staging_directory/debian-$1" name="weir_${version}_$1.deb"
  # A tilde sorts a pre-release before its release, and a hyphen would start a Debian revision.
  local package_version=${version/-/\~}
  install -D "$2" "$root/usr/bin/weir"
  install -D -m 644 packaging/weir.service "$root/usr/lib/systemd/system/weir.service"
  install -D -m 644 packaging/weir.yaml "$root/etc/weir/weir.yaml"
  install -D -m 644 "$staging_directory/completion/weir.bash" "$root/usr/share/bash-completion/completions/weir"
  install -D -m 644 "$staging_directory/completion/weir.zsh" "$root/usr/share/zsh/vendor-completions/_weir"
  install -D -m 644 "$staging_directory/completion/weir.fish" "$root/usr/share/fish/vendor_completions.d/weir.fish"
  copy_documents "$root/usr/share/doc/weir"
  install -D --target-directory="$root/DEBIAN" packaging/debian/{postinst,prerm}
  install -m 644 packaging/debian/conffiles "$root/DEBIAN/"
  sed -e "s/@VERSION@/${package_version//-/.}/" -e "s/@ARCHITECTURE@/$1/" \
    -e "s/@INSTALLED_SIZE@/$(du --summarize --apparent-size -k "$root" | cut -f1)/" packaging/debian/control >"$root/DEBIAN/control"
  printf 'Maintainer: %s\n' "$maintainer" >>"$root/DEBIAN/control"
  dpkg-deb --root-owner-group -Zgzip --build "$root" "$output_directory/$name" >/dev/null
  artifact_names+=("$name")
}

host_binary="$staging_directory/host/weir"
build_binary "$host_binary"
read -r _ version _ < <("$host_binary" version)
if [[ $version != v* ]]; then
  echo "Go found no version for $repository_directory: build the release in a clone, not in a git worktree" >&2
  exit 1
fi
version=${version#v}
mkdir "$staging_directory/completion"
for shell in bash zsh fish; do
  "$host_binary" completion "$shell" >"$staging_directory/completion/weir.$shell"
done

artifact_names=()
for architecture in "${architectures[@]}"; do
  binary_path="$staging_directory/$architecture/weir"
  GOOS=linux GOARCH=$architecture build_binary "$binary_path"
  build_archive "$architecture" "$binary_path"
  build_debian_package "$architecture" "$binary_path"
done
cd "$output_directory"
sha256sum "${artifact_names[@]}" | tee SHA256SUMS
