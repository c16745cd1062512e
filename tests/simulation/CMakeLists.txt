add_subdirectory(simulated)
add_subdirectory(checkers)
