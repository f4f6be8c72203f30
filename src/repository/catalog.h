#pragma once

#include "format/catalog.h"
#include "repository/contents.h"
