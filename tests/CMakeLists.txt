find_package(GTest REQUIRED)
find_library(rapidcheck_library rapidcheck REQUIRED)

add_library(logger_initialization OBJECT support/logger_initialization.cpp)
target_link_libraries(logger_initialization PRIVATE spdlog::spdlog)

# Each directory under unit/ becomes the executable DIRECTORY_test.
file(GLOB test_directories CONFIGURE_DEPENDS LIST_DIRECTORIES true unit/*)
foreach(directory ${test_directories})
  get_filename_component(name ${directory} NAME)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  # A directory named MODULE or MODULE_TOPIC tests the library exnode_MODULE.
  string(REGEX REPLACE "_.*" "" module ${name})
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(${name}_test PRIVATE exnode_${module} GTest::gmock_main
                                             ${rapidcheck_library} logger_initialization)
  # The simulations take minutes of one core, so their tests are divided among several processes.
  set(part_count 1)
  if(name STREQUAL meta_simulation)
    set(part_count 12)
  endif()
  foreach(part_number RANGE 1 ${part_count})
    math(EXPR part_index "${part_number} - 1")
    set(environment RC_PARAMS=seed=1 GTEST_TOTAL_SHARDS=${part_count} GTEST_SHARD_INDEX=${part_index})
    add_test(NAME ${name}.${part_number} COMMAND ${name}_test)
    set_tests_properties(${name}.${part_number} PROPERTIES TIMEOUT 600 COST ${part_count}
                                                           ENVIRONMENT "${environment}")
  endforeach()
endforeach()

# The data path is tested against the real shard state machine.
target_link_libraries(client_data_test PRIVATE exnode_meta)
# These run both sides of lease renewal.
target_link_libraries(meta_layout_test PRIVATE exnode_depot)
target_link_libraries(meta_simulation_test PRIVATE exnode_depot)
# Under the sanitizers, mold also extracts the archive members that the simulation replaces.
target_link_options(meta_simulation_test PRIVATE -fuse-ld=gold)
if(NOT EXNODE_SANITIZERS)
  target_link_libraries(meta_simulation_test PRIVATE PkgConfig::jemalloc)  # For speed.
endif()

# The fuzz targets run with seeded inputs in every build, and under libFuzzer in the fuzz preset.
add_library(fuzz_targets STATIC fuzz/input.cpp fuzz/paced_stream_target.cpp fuzz/parser_targets.cpp
                                fuzz/shard_target.cpp fuzz/state_file_target.cpp)
target_include_directories(fuzz_targets PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(fuzz_targets PUBLIC exnode_meta exnode_depot)
target_link_libraries(meta_fuzz_test PRIVATE fuzz_targets)
add_library(fuzzer_main OBJECT fuzz/main.cpp)
target_link_libraries(fuzzer_main PUBLIC fuzz_targets)
if(EXNODE_SANITIZERS MATCHES fuzzer)
  add_executable(fuzzer)
  target_link_libraries(fuzzer PRIVATE fuzzer_main -fsanitize=fuzzer)
endif()
