#pragma once

#include "format/snapshot.h"
