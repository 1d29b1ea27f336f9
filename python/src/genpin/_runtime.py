"""ONNX Runtime, set up to compute a tower as genpin does."""

import os
from pathlib import Path
from typing import Any

import numpy as np
import onnx.parser

_LARGEST_PRODUCTS = """<ir_version: 8, opset_import: ["" : 13]>
    probe (uint8[1, 4] a) => (int32[1, 1] sum) <int8[4, 1] b = {127, 127, 127, 127}> {
      sum = MatMulInteger(a, b)
    }"""


def _session(model: Path | bytes, unsigned_weights: bool = False) -> Any:
    os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")  # or it reports to its makers
    import onnxruntime

    options = onnxruntime.SessionOptions()
    options.add_session_config_entry("session.x64quantprecision", str(int(unsigned_weights)))
    # That one crashes on float16 attention: https://github.com/microsoft/onnxruntime/issues/28392
    return onnxruntime.InferenceSession(
        model, options, ["CPUExecutionProvider"], disabled_optimizers={"NchwcTransformer"}
    )


def _saturates() -> bool:
    """Whether 8-bit products are cut short here, as on x86 without VNNI."""
    probe = _session(onnx.parser.parse_model(_LARGEST_PRODUCTS).SerializeToString())
    return bool(probe.run(None, {"a": np.full((1, 4), 255, np.uint8)})[0].item() != 4 * 255 * 127)


def exact_session(tower: Path) -> Any | None:
    """None if the runtime cannot keep the tower's 8-bit products exact on this CPU."""
    if not _saturates():
        return _session(tower)
    try:
        return _session(tower, unsigned_weights=True)
    except Exception:
        _session(tower)  # raises unless the fault is the option's, as with a weight that is used twice
        return None
