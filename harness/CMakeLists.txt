# Preloaded by faults.py. It runs before a sanitizer's runtime has started, so it is built without.
file(GLOB sources CONFIGURE_DEPENDS fault_shim/*.cpp)
add_library(fault_shim MODULE ${sources})
target_compile_options(fault_shim PRIVATE -fno-sanitize=all -U_FORTIFY_SOURCE)
target_link_options(fault_shim PRIVATE -fno-sanitize=all)
set_target_properties(fault_shim PROPERTIES PREFIX ""
                                            LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
add_dependencies(workload fault_shim)
