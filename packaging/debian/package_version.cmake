# CPack runs this for each package. The version names the commit, so that apt tells two builds of one release apart.
execute_process(COMMAND ${CPACK_SIDEWINDER_EXECUTABLE} --version OUTPUT_VARIABLE version_line COMMAND_ERROR_IS_FATAL ANY)
string(REGEX MATCH "[0-9][^\n]*" CPACK_DEBIAN_PACKAGE_VERSION "${version_line}")
