sidewinder_add_library(protocol DEPENDS sidewinder_base proto_data PkgConfig::xxhash)
