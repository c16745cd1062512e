sidewinder_add_library(seeded DEPENDS sidewinder_world)

add_executable(sidewinder-simulate main.cc)
target_link_libraries(sidewinder-simulate PRIVATE sidewinder_seeded sidewinder_allocator CLI11::CLI11)

foreach(first_seed RANGE 1 3000 250)
  add_test(NAME simulation_from_seed_${first_seed} COMMAND sidewinder-simulate --seed ${first_seed} --count 250)
  set_tests_properties(simulation_from_seed_${first_seed} PROPERTIES LABELS simulation)
endforeach()
foreach(first_seed RANGE 1 500 250)
  add_test(NAME snapshot_simulation_from_seed_${first_seed}
           COMMAND sidewinder-simulate --snapshots --seed ${first_seed} --count 250)
  set_tests_properties(snapshot_simulation_from_seed_${first_seed} PROPERTIES LABELS simulation)
endforeach()
