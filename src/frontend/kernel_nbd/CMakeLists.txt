pkg_check_modules(nl_genl REQUIRED IMPORTED_TARGET GLOBAL libnl-genl-3.0)
sidewinder_add_library(kernel_nbd DEPENDS sidewinder_runtime sidewinder_service PkgConfig::nl_genl)
