add_subdirectory(simulated)
add_subdirectory(checkers)
add_subdirectory(world)
add_subdirectory(seeded)
