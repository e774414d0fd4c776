#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Returns the modules that make a metadata node serve the file system.
Registry make_file_system_modules();

}  // namespace exnode::meta
