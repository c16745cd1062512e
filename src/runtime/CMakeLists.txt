pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
sidewinder_add_library(runtime DEPENDS sidewinder_base PkgConfig::uring OpenSSL::SSL)
