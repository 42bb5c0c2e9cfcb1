#!/usr/bin/env bash
# Usage: deploy/install-etcd.sh DIRECTORY [SUITE]
#
# Writes the etcd executable of a Debian suite (default: forky) to DIRECTORY/etcd. The package comes from the
# Debian mirror that apt is configured with, and apt verifies its signature. The system's own package lists and
# packages are not changed.
set -euo pipefail
output_directory=${1:?usage: $0 DIRECTORY [SUITE]}
suite=${2:-forky}

mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' | sed -n 1p)
: "${mirror:?apt knows no Debian mirror; run apt-get update first}"
work_directory=$(mktemp --directory)
trap 'rm -r "$work_directory"' EXIT
mkdir -p "$work_directory"/{lists/partial,sources} "$output_directory"
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $suite main" \
  >"$work_directory/sources/debian.list"
options=(
  --quiet=2 -o Acquire::Languages=none -o APT::Sandbox::User="$(id --user --name)"
  -o Dir::Etc::SourceList=/dev/null -o Dir::Etc::SourceParts="$work_directory/sources"
  -o Dir::State::Lists="$work_directory/lists" -o Dir::Cache="$work_directory"
)
apt-get "${options[@]}" --error-on=any update
(cd "$work_directory" && apt-get "${options[@]}" download "etcd-server/$suite")
dpkg --extract "$work_directory"/etcd-server_*.deb "$work_directory/package"
"$work_directory/package/usr/bin/etcd" --version
install "$work_directory/package/usr/bin/etcd" "$output_directory/etcd"
