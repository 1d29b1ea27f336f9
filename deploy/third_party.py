"""Lists the packages that a package tree took files from, and copies their licence texts."""

import json
import shutil
import sys
from importlib.metadata import distribution
from pathlib import Path

# Compiled into the program, so no file of theirs is in the tree.
HEADER_ONLY = {"libboost-headers", "cli11", "eigen"}


def main(environment: Path, tree: Path) -> None:
    shipped = {str(path.relative_to(tree)) for path in tree.glob("*/*")}
    lines = []
    for record in sorted(environment.glob("conda-meta/*.json")):
        package = json.loads(record.read_text())
        if package["name"] in HEADER_ONLY or shipped.intersection(package["files"]):
            lines.append(f"{package['name']} {package['version']}: {package['license']}\n")
            texts = Path(package["link"]["source"]) / "info/licenses"
            if texts.is_dir():
                shutil.copytree(texts, tree / "licenses" / package["name"])
    wheel = distribution("onnxruntime")
    lines.append(f"onnxruntime {wheel.version}: MIT\n")
    (tree / "licenses/onnxruntime").mkdir()
    for text in ("LICENSE", "ThirdPartyNotices.txt"):
        shutil.copy(str(wheel.locate_file(f"onnxruntime/{text}")), tree / "licenses/onnxruntime")
    (tree / "licenses/INDEX.txt").write_text("".join(lines))


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
