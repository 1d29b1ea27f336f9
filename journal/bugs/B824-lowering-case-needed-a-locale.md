# B824: a tower that lowers a string's case did not load in a slim container

**Found by** a model trying what tf2onnx makes of `tf.strings.lower`.

**Cause**. A `StringNormalizer` that names no locale makes ONNX Runtime ask for `en_US.UTF-8`.

**Fix**. Such a node, or one that names `en_US`, gets `C.UTF-8` when the graph is loaded. Installing the locale in our image would have left users' own images broken.
A node that names another language still needs its locale, since Turkish lowers `I` differently.

**Test**. `test_lowering_case_needs_no_installed_locale`, on a machine without that locale. The zombies that were reported with this are under B821.
