# Writes OUTPUT_FILE from RELEASE and the commit that is checked out in SOURCE_DIRECTORY, if there is one.
execute_process(
  COMMAND git --git-dir=${SOURCE_DIRECTORY}/.git log -1 --abbrev=10 --date=format:%Y%m%d --format=+%cd.%h
  OUTPUT_VARIABLE commit_suffix OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
configure_file(${CMAKE_CURRENT_LIST_DIR}/version.cc.in ${OUTPUT_FILE} @ONLY)
