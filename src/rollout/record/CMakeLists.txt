genpin_library(record genpin_base genpin_proto genpin_manifest genpin_store genpin_etcd genpin_frames)
set_source_files_properties(fleet/upgrade.cc PROPERTIES COMPILE_DEFINITIONS GENPIN_VERSION="${PROJECT_VERSION}")
