install(DIRECTORY examples prometheus DESTINATION share/sidewinder)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION share/doc/sidewinder)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION share/doc/sidewinder)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE DESTINATION share/doc/sidewinder RENAME copyright)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME sidewinder.conf)
install(FILES apparmor/sidewinder-guest DESTINATION share/sidewinder/apparmor)
# AppArmor lets libvirtd run the programs of /usr/sbin unconfined, so the hook ignores the installation prefix.
install(PROGRAMS libvirt/guest_access.py DESTINATION /usr/sbin RENAME sidewinder-guest-access)
file(CREATE_LINK /usr/sbin/sidewinder-guest-access ${CMAKE_CURRENT_BINARY_DIR}/libvirt-hook SYMBOLIC)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/libvirt-hook DESTINATION /etc/libvirt/hooks/qemu.d RENAME sidewinder)

# The arguments after `role` are lines of the section [Service]. `unit_settings` extends the section [Unit].
function(install_systemd_unit role)
  list(JOIN ARGN "\n" role_settings)
  configure_file(systemd/sidewinder.service.in sidewinder-${role}.service @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/sidewinder-${role}.service DESTINATION lib/systemd/system)
endfunction()
install_systemd_unit(controller PrivateDevices=yes)
# The files of `run_directory` must outlive the daemon.
set(run_directory_settings RuntimeDirectory=sidewinder RuntimeDirectoryPreserve=yes)
install_systemd_unit(server SupplementaryGroups=disk StateDirectory=sidewinder ${run_directory_settings})
# systemd stops units in the reverse order, so guests shut down while they still have their disks.
set(unit_settings "Before=libvirtd.service virtqemud.service libvirt-guests.service virt-guest-shutdown.target")
# The vhost-user proxies must outlive the daemon, and their guests wait for every millisecond of its restart.
install_systemd_unit(host SupplementaryGroups=kvm ${run_directory_settings} OOMScoreAdjust=-900 KillMode=process
  RestartSec=10ms)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_SIDEWINDER_EXECUTABLE ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/sidewinder)
set(CPACK_PROJECT_CONFIG_FILE ${CMAKE_CURRENT_SOURCE_DIR}/debian/package_version.cmake)
set(CPACK_PACKAGE_CONTACT "Sidewinder maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Mirrored network block volumes that keep serving through a stalled server")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, python3")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS etcd-server)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst)
include(CPack)
