sidewinder_add_library(world
  DEPENDS sidewinder_attachment sidewinder_checkers sidewinder_control_plane sidewinder_disk sidewinder_replica
          sidewinder_simulated sidewinder_store)
