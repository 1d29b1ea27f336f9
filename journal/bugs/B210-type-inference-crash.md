# B210: our type inference crashed on sound towers

**Found by** a model testing the clients and towers.

**How it showed.** "ONNX Runtime crashed (SIGSEGV) while it loaded", for `RegexFullMatch` or `TreeEnsemble` after a `LabelEncoder`.

**Cause.** Several of ONNX's inference functions read an input's type without checking that there is one. We hid one such operator, which
left the types after it unknown.

**Fix.** No operator's inference is called while a required input has no type. The special case is gone.

**Test.** `TowerFiles.AnOperatorMayReadAValueWhoseTypeOnlyTheRuntimeKnows`, which failed before.

**Cost.** None.
