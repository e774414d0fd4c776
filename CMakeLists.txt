cmake_minimum_required(VERSION 3.25)
project(exnode VERSION 0.2.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(EXNODE_SANITIZERS "" CACHE STRING "Value of -fsanitize; empty for none")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Werror=unused-result
                    -Werror=return-type)
add_link_options(-fuse-ld=mold)
if(EXNODE_SANITIZERS)
  add_compile_options(-fsanitize=${EXNODE_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${EXNODE_SANITIZERS})
  # Relocating UBSan's source locations would cost every process over 100 MB and 0.2 s.
  string(APPEND CMAKE_EXE_LINKER_FLAGS " -no-pie")
endif()
if(EXNODE_SANITIZERS MATCHES thread)
  add_compile_options(-include ${PROJECT_SOURCE_DIR}/cmake/protobuf_layout.h)
endif()

include(cmake/dependencies.cmake)
include(cmake/modules.cmake)

# Each module may use only the modules that it lists.
exnode_add_module(common exnode_proto fmt::fmt spdlog::spdlog absl::flat_hash_map
                  absl::flat_hash_set absl::btree absl::cleanup absl::strings PkgConfig::isal OpenSSL::Crypto
                  tomlplusplus::tomlplusplus prometheus-cpp::pull Threads::Threads)
exnode_add_module(pacing exnode_common)
exnode_add_module(rpc exnode_pacing OpenSSL::SSL)
# Asio 1.22 detects this only after a standard header, so its allocator would vary between files.
target_compile_definitions(exnode_rpc PRIVATE ASIO_HAS_STD_ALIGNED_ALLOC)
exnode_add_module(exnode exnode_common)
exnode_add_module(raft exnode_rpc)
exnode_add_module(client exnode_rpc exnode_exnode)
exnode_add_module(meta exnode_client exnode_raft PkgConfig::rocksdb)
exnode_add_module(depot exnode_client)
exnode_add_module(mount exnode_client PkgConfig::fuse3)
exnode_add_module(migrator exnode_client)
exnode_add_module(archiver exnode_meta)
exnode_add_module(cli exnode_archiver exnode_depot exnode_mount exnode_migrator CLI11::CLI11
                  nlohmann_json::nlohmann_json absl::failure_signal_handler absl::symbolize
                  PkgConfig::systemd)
target_compile_definitions(exnode_cli PRIVATE EXNODE_VERSION="${PROJECT_VERSION}")
if(NOT EXNODE_SANITIZERS)
  target_link_libraries(exnode_cli PUBLIC PkgConfig::jemalloc)
  set_property(SOURCE src/cli/daemon_runner.cpp PROPERTY COMPILE_DEFINITIONS EXNODE_USES_JEMALLOC)
endif()

add_executable(exnode src/main.cpp)
target_link_libraries(exnode PRIVATE exnode_cli)

enable_testing()
add_subdirectory(tests)
add_subdirectory(bench)
add_subdirectory(packaging)
add_subdirectory(harness)
