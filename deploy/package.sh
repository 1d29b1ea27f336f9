#!/usr/bin/env bash
# Writes a relocatable tarball and the Python wheel to dist/, or to the directory given. Run by
# `./dev package`.
set -euo pipefail
name=genpin-$(build/bin/genpin --version | grep -oE '[0-9]+\.[0-9]+\.[0-9]+')-linux-$(uname -m)
dist=${1:-dist}
# ldd and the libraries themselves may know the toolchain by its real path.
toolchain=$(realpath "$GENPIN_ENV")
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
tree=$scratch/$name
mkdir -p "$dist" "$tree"/{bin,lib,licenses}

# Copies a program and the libraries that it takes from the toolchain, which leaves only glibc.
# ldd fails on a static program.
bundle() {
  install -m 755 "$1" "$tree/bin/"
  { ldd "$1" 2>/dev/null || true; } |
    awk -v given="$GENPIN_ENV/" -v real="$toolchain/" \
      '$1 ~ /^libonnxruntime/ || index($3, given) == 1 || index($3, real) == 1 { print $3 }' |
    xargs -r install -m 755 -t "$tree/lib"
}
bundle build/bin/genpin
bundle "$GENPIN_ENV/bin/etcd"
bundle "$GENPIN_ENV/bin/etcdctl"
strip=$(echo "$GENPIN_ENV"/bin/*-conda-linux-gnu-strip)
# ONNX Runtime comes stripped, and strip can break a file that patchelf has changed.
find "$tree"/{bin,lib} -type f ! -name 'libonnxruntime*' -exec "$strip" --strip-debug {} +
# conda's libraries and programs already look in $ORIGIN and $ORIGIN/../lib.
patchelf --force-rpath --set-rpath '$ORIGIN/../lib' "$tree/bin/genpin"
# Libraries look for configuration, modules and authorities under the toolchain, where anyone might put some on
# another machine. A path of the same length that cannot exist takes its place.
python - "$GENPIN_ENV" "$toolchain" "$tree"/{bin,lib}/* <<'END'
import os, pathlib, sys
for toolchain in set(map(os.fsencode, sys.argv[1:3])):
    nowhere = b"/dev/null".ljust(len(toolchain), b"/")[: len(toolchain)]
    for file in map(pathlib.Path, sys.argv[3:]):
        file.write_bytes(file.read_bytes().replace(toolchain + b"/", nowhere + b"/"))
END
"$tree/bin/genpin" --version >/dev/null
python deploy/third_party.py "$GENPIN_ENV" "$tree"

# setuptools leaves its work beside the sources, so it gets a copy.
cp -r python "$scratch/python"
cp LICENSE "$scratch/python/"
pip wheel --quiet --no-deps --no-build-isolation --wheel-dir "$tree/python" "$scratch/python"
cp "$tree"/python/*.whl "$dist/"

cp -r LICENSE CHANGELOG.md docs examples journal "$tree/"
cp deploy/package-readme.md "$tree/README.md"
mkdir "$tree/deploy"
cp -r deploy/{Dockerfile,kubernetes,monitoring,systemd} "$tree/deploy/"
cp --parents proto/genpin/v1/*.proto tools/make_export.py tools/harness/attribute_workload.py \
  bench/*/README.md "$tree/"
tar -C "$scratch" --owner=0 --group=0 --exclude=__pycache__ -czf "$dist/$name.tar.gz" "$name"
ls -sh "$dist/$name.tar.gz" "$dist"/*.whl
